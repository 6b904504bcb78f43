/** One election, from its call to its declaration. */
import type { ComponentChildren } from "preact";
import { turnoutShare } from "../board/percent.ts";
import { capital } from "../officer/api.ts";
import { Table, turnoutRows } from "../officer/progress.tsx";
import { Bar, Code, Heading, Notice } from "../ui/parts.tsx";
import { useWatch } from "../ui/watch.ts";
import { askCall, type Overview, type Stage, type State } from "./api.ts";
import { Changes } from "./changes.tsx";
import { MeetingLinks } from "./meeting.tsx";
import { beginDraft } from "./overview.tsx";
import { Badge, Failure, useStep } from "./parts.tsx";
import { figure, when } from "./words.ts";

/** Each step, with the stages that belong to it. */
const STEPS: readonly (readonly [string, ...Stage[]])[] = [
  ["Groups accept", "called"],
  ["Keys and roll", "setup"],
  ["Codes go out", "approved"],
  ["Voting", "voting", "closing"],
  ["Count", "mixing", "final"],
  ["Declaration", "declared"],
];

function Steps({ stage }: State) {
  const current = STEPS.findIndex((step) => step.includes(stage));
  return (
    <ol class="steps" aria-label="Progress">
      {STEPS.map(([name], i) => (
        <li key={name} class={i < current ? "done" : ""} aria-current={i === current ? "step" : undefined}>
          <span>{name}</span>
        </li>
      ))}
    </ol>
  );
}

function Fact({ label, children }: { label: string; children: ComponentChildren }) {
  return (
    <div>
      <dt>{label}</dt>
      <dd>{children}</dd>
    </div>
  );
}

function Turnout({ ballots, members, mailings = [], stage, meeting }: State) {
  return (
    <section class="card">
      <h2>{meeting ? "The roll" : "Turnout"}</h2>
      {meeting ? (
        <p>It has {figure(members)} members.</p>
      ) : (
        <>
          <p>
            <strong class="figure">{turnoutShare("en-GB", ballots, members)}</strong> {figure(ballots)} of{" "}
            {figure(members)} members {stage === "declared" ? "voted" : "have voted"}.
          </p>
          <Bar share={ballots / members} />
        </>
      )}
      {mailings.map(({ registrar, sent, unsent }) => (
        <p key={registrar} class="muted">
          <bdi>{registrar}</bdi>{" "}
          {sent + unsent === 0
            ? "has yet to report on its mail."
            : `has sent ${figure(sent)} of ${figure(sent + unsent)} members their codes.`}
        </p>
      ))}
    </section>
  );
}

function Result({ name, result, meeting }: State) {
  return (
    <section class="card">
      <h2>Result</h2>
      <dl class="facts">
        {result?.headlines.map(({ contest, outcome }, i) => (
          <div key={i} class="wide">
            <dt dir="auto">{contest}</dt>
            <dd dir="auto">{outcome}</dd>
          </div>
        ))}
      </dl>
      {!!result?.more && (
        <p>
          Further contests in the {meeting ? "minutes" : "declaration"}: {figure(result.more)}.
        </p>
      )}
      <p class="muted">The desk has checked every proof in the record, and counted the ballots again.</p>
      {!meeting && (
        <div class="actions">
          <a class="button primary" href={`calls/${name}/declaration`} download>
            Download the declaration
          </a>
          <a class="button" href={`calls/${name}/results`} download>
            Download all result files
          </a>
        </div>
      )}
    </section>
  );
}

function Consent({ name, awaited = [] }: State) {
  return awaited.map(({ name: person, contest, candidate }) => (
    <Notice key={`${contest} ${candidate}`} tone="warn" title={`Withdrawing ${person} waits for the registrars`}>
      <p>
        The poll is open, so every registrar must agree. Ask each to run{" "}
        <Code>{`hustings roll agree withdraw ${contest} ${candidate}`}</Code> in their folder{" "}
        <Code>{`elections/${name}/registrar`}</Code>. The desk then makes the change by itself.
      </p>
    </Notice>
  ));
}

export function ElectionScreen({ name, overview }: { name: string; overview: Overview }) {
  const { value: state, error } = useWatch(
    () => askCall(name)("state", null),
    ({ stage }) => (stage === "declared" || stage === "refused" ? undefined : 1500),
  );
  const { run, shown } = useStep();
  if (!state) return error ? <Failure error={error} /> : <p class="busy">Asking the election’s servers…</p>;
  const { stage, zone, draft, waiting, turnout = [] } = state;
  const isOver = stage === "declared" || stage === "refused";
  const isResting = stage === "approved" || (stage === "voting" && state.closes > 0);
  return (
    <>
      <div class="stack tight">
        <p class="eyebrow">{overview.offices.find(({ id }) => id === state.office)?.title}</p>
        <div class="spread">
          <Heading>
            <bdi>{state.title}</bdi>
          </Heading>
          <div role="status">
            <Badge line={state} />
          </div>
        </div>
      </div>
      <Failure error={error} />
      {state.refusal ? (
        <Notice tone="bad" title="This election will not be held">
          <p>{state.refusal}</p>
          {draft && <a href={`#draft/${draft}`}>Go back to the draft, and call it again</a>}
        </Notice>
      ) : (
        <Steps {...state} />
      )}
      {!isOver &&
        (state.stuck ? (
          <Notice tone="bad">{waiting}</Notice>
        ) : (
          <p class={isResting ? "muted" : "busy prose"}>
            {capital(waiting) ||
              (stage === "called" ? "Giving the call to every group…" : "Asking the election’s servers…")}
          </p>
        ))}
      {!isOver && <Consent {...state} />}
      {state.meeting && <MeetingLinks {...state} />}
      {state.result && <Result {...state} />}
      {state.members > 0 && stage !== "setup" && <Turnout {...state} />}
      {turnout.length > 1 && !state.meeting && <Table title="Turnout by class" rows={turnoutRows(turnout)} />}
      {state.warnings?.map((warning) => (
        <Notice key={warning} tone="warn">
          {capital(warning)}
        </Notice>
      ))}
      {state.own && !state.meeting && <Changes state={state} />}
      <section class="card">
        <h2>Details</h2>
        <dl class="facts">
          <Fact label="Opens">{when(state.opens, zone)}</Fact>
          {state.closes > 0 && <Fact label="Closes">{when(state.closes, zone)}</Fact>}
          <Fact label="Election reference">
            <Code>{state.fingerprint}</Code>
          </Fact>
          <Fact label="Name of the call">
            <Code>{name}</Code>
          </Fact>
        </dl>
        {!state.own && (
          <p class="muted">This election was called with another key than the desk’s, so the desk cannot change it.</p>
        )}
        <div class="links">
          {stage !== "refused" && stage !== "called" && (
            <a class="link" href={isOver || state.meeting ? state.record : state.board}>
              The public record
            </a>
          )}
          {draft && stage !== "refused" && (
            <button class="link" onClick={() => run(() => beginDraft(state.office, draft))}>
              Copy into a new draft
            </button>
          )}
        </div>
        {shown}
      </section>
      {state.history && (
        <Table
          title="What was done here"
          rows={[["when", "who", "what"], ...state.history.map(({ time, who, what }) => [when(time, zone), who, what])]}
        />
      )}
    </>
  );
}
