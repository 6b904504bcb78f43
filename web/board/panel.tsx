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

/** A bar that is filled to a share from 0 to 1, and may have a mark at another. The figure stands beside it. */
export function Bar({ share, mark }: { share: number; mark?: number }) {
  return (
    <span class="bar" aria-hidden="true">
      <span class="fill" style={{ width: `${100 * share}%` }} />
      {mark !== undefined && <span class="mark" style={{ insetInlineStart: `${100 * mark}%` }} />}
    </span>
  );
}
