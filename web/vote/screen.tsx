/** The shapes that the voting page's screens share. */
import type { ComponentChildren } from "preact";
import type { Poll } from "../client/poll.ts";
import { spell } from "../protocol/code.ts";
import type { Election } from "../protocol/manifest.ts";
import { Extensions } from "../ui/extensions.tsx";
import { Code, Fact, Heading, Icon, Progress, type IconName, type Tone } from "../ui/parts.tsx";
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
  children?: ComponentChildren;
}

/** A screen that tells the member how things stand. */
export function Message({ tone, icon, title, text, children }: MessageProps) {
  const { t } = useText();
  return (
    <div class="stack narrow">
      <div class={`emblem ${tone}`}>
        <Icon name={icon ?? tone} />
      </div>
      <div class="stack tight">
        <Heading key={title}>{t(title)}</Heading>
        <p class="lead">{t(text)}</p>
      </div>
      {children}
    </div>
  );
}

/** Nobody can vote on servers that have gone on to another election. */
export function Replaced() {
  return <Message tone="warn" title="replacedTitle" text="replacedText" />;
}

/** The poll's times, and the fingerprint that the member's letter asks them to compare. */
export function ElectionFacts({ election, poll }: { election: Election; poll?: Poll }) {
  const { t, time } = useText();
  return (
    <dl class="facts">
      {poll?.phase === "early" && <Fact label="opens">{time(election.manifest.opens)}</Fact>}
      {!poll?.stopped && (
        <Fact label="closes">
          {time(poll?.deadline ?? election.manifest.closes)}
          {poll && <Extensions poll={poll} />}
        </Fact>
      )}
      <Fact label="fingerprint" wide>
        <Code>{spell(election.id)}</Code>
        <p class="muted note">{t("fingerprintHelp")}</p>
      </Fact>
    </dl>
  );
}
