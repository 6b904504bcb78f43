/** One vote on the chair's page, with the orders that its stage allows. */
import { Notice } from "../ui/parts.tsx";
import { describe, figure, hasEnded, listed, order, type Contest, type Question, type Round } from "./meeting.ts";
import { Confirmed, useOrder } from "./orders.tsx";
import { Badge, Chart, Countdown } from "./parts.tsx";

const COUNTDOWN_SECONDS = 10;
const MOST_TOTALS = 30;

interface Props {
  round: Round;
  /** The last vote that was put before it. */
  before?: Round;
  ahead: number;
  /** Fills the form for the next vote. It is missing once the meeting is adjourned. */
  write?: (questions: readonly Question[]) => void;
}

function Figures({ round, before }: Props) {
  const figures = [
    ["Present", round.claims, before ? `${figure(before.claims)} in vote ${before.number}` : ""],
    ["Ballots", round.ballots, before ? `${figure(before.ballots)} in vote ${before.number}` : ""],
    ["On the roll", round.members, ""],
  ] as const;
  return (
    <dl class="figures">
      {figures.map(([label, n, earlier]) => (
        <div key={label}>
          <dt>{label}</dt>
          <dd>
            {figure(n)} <span class="note muted">{earlier}</span>
          </dd>
        </div>
      ))}
    </dl>
  );
}

function ContestView({ contest, round, write }: Props & { contest: Contest }) {
  const { title, text, candidates, needed, present, outcome } = contest;
  const runOff = outcome?.run_off;
  return (
    <div class="stack tight">
      <h3 dir="auto">{title}</h3>
      {text && (
        <p class="wording prose" dir="auto">
          {text}
        </p>
      )}
      {!outcome && (
        <p class="muted">
          {describe(contest)}. {candidates && <bdi>{listed(candidates)}.</bdi>}
        </p>
      )}
      {round.stage === "open" && needed && (
        <p class={present < needed ? "error" : "success"}>
          {present < needed ? "No quorum is present" : "A quorum is present"}: {figure(present)} members, of whom{" "}
          {figure(needed)} must vote.
        </p>
      )}
      {outcome && (
        <>
          <p class="outcome" dir="auto">
            {outcome.summary}
          </p>
          <Chart outcome={outcome} most={MOST_TOTALS} />
        </>
      )}
      {runOff && write && (
        <p>
          <button
            class="link"
            onClick={() =>
              write([{ ...contest, title: `Run-off: ${title}`, rule: "approval", seats: 1, candidates: runOff }])
            }
          >
            Write a run-off between {listed(runOff)}
          </button>
        </p>
      )}
    </div>
  );
}

function Closing({ round, ahead }: Props) {
  const { number, closes_at, can_vote, thin } = round;
  const { run, outcome } = useOrder();
  const close = (seconds: number) => order("close", { number, seconds });
  const doubts = [...(can_vote ? [] : ["Members cannot vote at this moment."]), ...(thin ?? [])];
  return (
    <>
      <div class="actions">
        {closes_at ? (
          <strong class="countdown">
            Closing in <Countdown until={closes_at} ahead={ahead} />
          </strong>
        ) : undefined}
        <button
          class={closes_at ? "button" : "button primary"}
          onClick={() =>
            run("Telling the hall", () => (closes_at ? order("keep-open", { number }) : close(COUNTDOWN_SECONDS)))
          }
        >
          {closes_at ? "Keep it open" : `Close in ${COUNTDOWN_SECONDS} seconds`}
        </button>
        <Confirmed label="Close now" look="button" question={`Close vote ${number} now?`} act={() => close(0)}>
          <p>
            {figure(round.ballots)} of the {figure(round.claims)} members present have voted. No later ballot counts.
          </p>
          {doubts.map((doubt) => (
            <Notice key={doubt} tone="warn" title={doubt} />
          ))}
        </Confirmed>
      </div>
      {outcome}
      {thin && <p class="muted">{thin.join(" ")}</p>}
    </>
  );
}

function Putting({ round: { number } }: Props) {
  const { run, outcome } = useOrder();
  return (
    <>
      <p>
        <button class="button primary" onClick={() => run("Opening the vote", () => order("put", { number }))}>
          Put vote {number}
        </button>
      </p>
      {outcome}
    </>
  );
}

function Voiding({ round: { number, put } }: Props) {
  return (
    <Confirmed
      label={put ? "Make it void" : "Withdraw it"}
      question={`End vote ${number} without a result?`}
      act={(answers) => order("void", { number, reason: answers.get("reason") as string })}
    >
      <p>None of its ballots will count. You can put the same question again.</p>
      <label class="field">
        <strong>The reason, for the hall and the minutes</strong>
        <input name="reason" type="text" dir="auto" maxLength={200} required />
      </label>
    </Confirmed>
  );
}

export function RoundView(props: Props) {
  const { round, write } = props;
  const open = round.stage === "open";
  return (
    <section class="card" aria-label={`Vote ${round.number}`}>
      <div class="spread">
        <h2>Vote {round.number}</h2>
        <span role="status">
          <Badge round={round} />
        </span>
      </div>
      {round.contests.map((contest, i) => (
        <ContestView key={i} {...props} contest={contest} />
      ))}
      {round.omitted && <p class="muted">This vote leaves out {listed(round.omitted)}.</p>}
      {round.reason && (
        <Notice tone={round.stage === "wrong" ? "bad" : "warn"} title="It has no result">
          <p dir="auto">{round.reason}</p>
        </Notice>
      )}
      {round.put && <Figures {...props} />}
      <div role="status">
        {open && round.can_vote && <Notice tone="good" title="Members can vote now" />}
        {open && !round.can_vote && (
          <Notice tone="warn" title="Members cannot vote at this moment, so keep the vote open">
            {round.waiting}
          </Notice>
        )}
        {!open && round.waiting && <Notice tone="info">{round.waiting}</Notice>}
      </div>
      {!round.put && !hasEnded(round) && <Putting {...props} />}
      {open && <Closing {...props} />}
      <div class="links">
        {write && (
          <button class="link" onClick={() => write(round.contests)}>
            {round.stage === "void" ? "Write it again" : "Copy it into the next vote"}
          </button>
        )}
        {round.stage !== "verified" && round.stage !== "void" && <Voiding {...props} />}
      </div>
    </section>
  );
}
