/** The shapes that the voting page's screens share. */
import type { ComponentChildren } from "preact";
import type { Manifest } from "../protocol/manifest.ts";
import { Fact, Heading, Icon, Progress, type IconName, type Tone } from "../ui/parts.tsx";
import { useText, type Key } from "../ui/text.tsx";

const STEPS = ["stepCode", "stepMark", "stepReview", "stepReceipt"] as const;

export function Steps({ current }: { current: (typeof STEPS)[number] }) {
  return <Progress label="stepsLabel" steps={STEPS} current={current} />;
}

interface MessageProps {
  tone: Tone;
  icon?: IconName;
  title: Key;
  text: Key;
  values?: Record<string, number>;
  children?: ComponentChildren;
}

/** A screen that tells the member how things stand. */
export function Message({ tone, icon, title, text, values, children }: MessageProps) {
  const { t } = useText();
  return (
    <div class="stack narrow">
      <div class={`emblem ${tone}`}>
        <Icon name={icon ?? tone} />
      </div>
      <div class="stack tight">
        <Heading key={title}>{t(title)}</Heading>
        <p class="lead">{t(text, values)}</p>
      </div>
      {children}
    </div>
  );
}

export function Dates({ manifest, deadline }: { manifest: Manifest; deadline: number }) {
  const { time } = useText();
  return (
    <dl class="facts">
      <Fact label="opens">{time(manifest.opens)}</Fact>
      <Fact label="closes">{time(deadline)}</Fact>
    </dl>
  );
}

export function Action({ label, primary, onClick }: { label: Key; primary?: boolean; onClick: () => void }) {
  return (
    <button type="button" class={primary ? "button primary" : "button"} onClick={onClick}>
      {useText().t(label)}
    </button>
  );
}
