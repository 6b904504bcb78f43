/** What the chair's page and the hall's screen both show. */
import { Bar, Icon } from "../ui/parts.tsx";
import { useTicks } from "../ui/watch.ts";
import { figure, STAGES, type Outcome, type Round } from "./meeting.ts";

const TONES = { preparing: "info", prepared: "info", open: "good", counting: "info", verified: "good", void: "warn" };

export function Badge({ round: { stage } }: { round: Round }) {
  return (
    <span class={`badge ${stage === "wrong" ? "bad" : TONES[stage]}`}>
      {stage === "verified" && <Icon name="good" />}
      {STAGES[stage]}
    </span>
  );
}

/** The whole seconds until a time by the desk's clock. */
export function Countdown({ until, ahead }: { until: number; ahead: number }) {
  useTicks(100);
  return <span role="timer">{Math.max(0, Math.ceil((until - ahead - Date.now()) / 1000))}</span>;
}

/** Shows the first `most` totals. */
export function Chart({ outcome: { caption, totals, notes }, most }: { outcome: Outcome; most: number }) {
  const longest = Math.max(1, ...totals.map(({ votes }) => Number(votes)));
  return (
    <figure class="chart">
      <dl>
        {totals.slice(0, most).map(({ name, votes, won }) => (
          <div key={name} class={won ? "won" : undefined}>
            <dt>
              <bdi>{name}</bdi>
            </dt>
            <dd>
              <Bar share={Number(votes) / longest} />
            </dd>
            <dd>{figure(votes)}</dd>
          </div>
        ))}
      </dl>
      <figcaption>
        {caption}
        {totals.length > most && ` The minutes give the other ${figure(totals.length - most)}.`} {notes?.join(" ")}
      </figcaption>
    </figure>
  );
}
