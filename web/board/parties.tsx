/** The panels on the election's servers. */
import type { Election } from "../protocol/manifest.ts";
import { Bar, Busy, Notice } from "../ui/parts.tsx";
import { Own, useText, type Key } from "../ui/text.tsx";
import type { Agreement } from "./agreement.ts";
import { Badge, Panel } from "./panel.tsx";
import { isBoardOut, type Status } from "./status.ts";

export function Replicas({ election, agreement }: { election: Election; agreement?: Agreement }) {
  const { t } = useText();
  const cards = election.cards.board;
  if (!agreement?.replicas.size) {
    return (
      <Panel title={t("replicas")}>
        {agreement ? <p>{t("replicasUnreached")}</p> : <Busy label="replicasAsking" />}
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
                {seen && <span class="muted beneath">{t("entries", { n: seen.size })}</span>}
              </span>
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

export function Mixers({ election, status }: { election: Election; status: Status }) {
  const { t } = useText();
  const mixing = status.phase === "mixing";
  const down = status.mixers.map(({ up, stage }) => up === false && stage !== "decrypted" && status.phase !== "final");
  return (
    <Panel title={t("mixers")}>
      {election.cards.mixer.length > 1 && <p class="muted">{t("mixersHelp")}</p>}
      <ul class="plain rows">
        {election.cards.mixer.map(({ name }, i) => {
          const { stage = "", rejected = [], progress = 0 } = status.mixers[i] ?? {};
          const [label, before, within] = STAGES.get(stage) ?? ["stageWaiting", 0, 0];
          return (
            <li key={i}>
              <span class="name">
                <Own text={name} />
              </span>
              {rejected.length > 0 && <span class="error">{t("mixerRejected", { n: rejected.length })}</span>}
              {down[i] && <Badge tone="warn" label="replicaDown" />}
              {before === 1 ? (
                <Badge tone="good" icon="good" label={label} />
              ) : (
                (before > 0 || !down[i]) && <Badge tone={before ? "info" : undefined} label={label} />
              )}
              {mixing && <Bar share={before + within * Math.min(1, progress)} />}
            </li>
          );
        })}
      </ul>
      {down.includes(true) && (
        <Notice tone="warn">
          {t("mixerUnreachable")} {election.manifest.custodians && t("custodiansStandIn")}
        </Notice>
      )}
      {status.mixers.some(({ rejected }) => rejected?.length) && <p class="muted">{t("mixerRejectedText")}</p>}
    </Panel>
  );
}

/** The issuers and the intake nodes, on which voting depends. A `stale` status says nothing of them now. */
export function Services({ election, status, stale }: { election: Election; status: Status; stale: boolean }) {
  const { t } = useText();
  const roles = [
    { name: "issuers", cards: election.cards.issuer, seen: status.issuers, need: election.manifest.issuer_threshold },
    { name: "intakes", cards: election.cards.intake, seen: status.intakes, need: 1 },
  ] as const;
  return (
    <div class="columns">
      {roles.map(
        ({ name, cards, seen, need }) =>
          seen && (
            <Panel key={name} title={t(name)}>
              <p class="muted">{t(`${name}Help`, { n: need })}</p>
              <ul class="plain rows">
                {cards.map((card, i) => (
                  <li key={i}>
                    <span class="name">
                      <Own text={card.name} />
                    </span>
                    {seen[i]?.up && !stale ? (
                      <Badge tone="good" icon="good" label="serviceUp" />
                    ) : (
                      <Badge tone="warn" label={stale || isBoardOut(status) ? "serviceUnknown" : "serviceDown"} />
                    )}
                  </li>
                ))}
              </ul>
            </Panel>
          ),
      )}
    </div>
  );
}
