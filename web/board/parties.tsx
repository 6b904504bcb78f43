/** The panels on the replicas and on the mixers. */
import type { Board } from "../client/board.ts";
import { Busy, Notice } from "../ui/parts.tsx";
import { Own, useText, type Key } from "../ui/text.tsx";
import { readAgreement } from "./agreement.ts";
import { Badge, Bar, Panel } from "./panel.tsx";
import { readMixers, useWatch, type Status } from "./watch.ts";

const AGREEMENT_PAUSE_MS = 10_000;
const MIXERS_PAUSE_MS = 2000;

export function Replicas({ board }: { board: Board }) {
  const { t } = useText();
  const cards = board.election.cards.board;
  const { value: agreement } = useWatch((signal) => readAgreement(board, signal), AGREEMENT_PAUSE_MS);
  if (!agreement) {
    return (
      <Panel title={t("replicas")}>
        <Busy label="replicasAsking" />
      </Panel>
    );
  }
  const agreeing = [...agreement.replicas.values()].filter(({ agrees }) => agrees).length;
  return (
    <Panel title={t("replicas")}>
      {agreement.forked ? (
        <Notice tone="bad">{t("replicasFork")}</Notice>
      ) : (
        <p class="muted">{t("replicasAgree", { n: agreeing, total: cards.length })}</p>
      )}
      <ul class="plain rows">
        {cards.map(({ name }, i) => {
          const seen = agreement.replicas.get(i);
          return (
            <li key={i}>
              <span class="name">
                <Own text={name} />
              </span>
              {seen && <span class="muted">{t("entries", { n: seen.size })}</span>}
              {!seen ? (
                <Badge tone="warn" label="replicaDown" />
              ) : seen.agrees ? (
                <Badge tone="good" icon="good" label="replicaAgrees" />
              ) : (
                <Badge tone="bad" label="replicaUnproved" />
              )}
            </li>
          );
        })}
      </ul>
    </Panel>
  );
}

/** Each stage's name, and the part of a mixer's work that lies before it and within it. */
const STAGES = new Map<string, readonly [label: Key, before: number, within: number]>([
  ["shuffling", ["stageShuffling", 0.05, 0.4]],
  ["checking", ["stageChecking", 0.5, 0]],
  ["shuffled", ["stageShuffled", 0.6, 0]],
  ["decrypting", ["stageDecrypting", 0.6, 0.35]],
  ["decrypted", ["stageDecrypted", 1, 0]],
]);

export function Mixers({ board, status }: { board: Board; status: Status }) {
  const { t } = useText();
  const mixing = status.phase === "mixing";
  const { value: progress } = useWatch(
    async (signal) => (mixing ? readMixers(board, signal) : new Map<number, number>()),
    MIXERS_PAUSE_MS,
    () => !mixing,
  );
  return (
    <Panel title={t("mixers")}>
      <p class="muted">{t("mixersHelp")}</p>
      <ul class="plain rows">
        {board.election.cards.mixer.map(({ name }, i) => {
          const { stage = "", rejected = [] } = status.mixers[i] ?? {};
          const [label, before, within] = STAGES.get(stage) ?? ["stageWaiting", 0, 0];
          return (
            <li key={i}>
              <span class="name">
                <Own text={name} />
              </span>
              {rejected.length > 0 && <span class="error">{t("mixerRejected", { n: rejected.length })}</span>}
              {before === 1 ? (
                <Badge tone="good" icon="good" label={label} />
              ) : (
                <Badge tone={before ? "info" : undefined} label={label} />
              )}
              {mixing && <Bar share={before + within * (progress?.get(i) ?? 0)} />}
            </li>
          );
        })}
      </ul>
    </Panel>
  );
}
