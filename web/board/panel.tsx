import type { ComponentChildren } from "preact";
import { Icon, type IconName, type Tone } from "../ui/parts.tsx";
import { useText, type Key } from "../ui/text.tsx";

export function Panel({ title, children }: { title: ComponentChildren; children: ComponentChildren }) {
  return (
    <section class="card">
      <h2>{title}</h2>
      {children}
    </section>
  );
}

export function Badge({ tone, icon, label }: { tone?: Tone; icon?: IconName; label: Key }) {
  return (
    <span class={`badge ${tone ?? ""}`}>
      {icon && <Icon name={icon} />} {useText().t(label)}
    </span>
  );
}
