/** The chair's page. The meeting's state is the desk's, and only the unsent wording and the agenda are this browser's. */
import { render } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { Icon, Notice } from "../ui/parts.tsx";
import { BLANK, QuestionFields, tidy } from "./form.tsx";
import { Groups } from "./groups.tsx";
import { hasEnded, order, putRounds, useMeeting, type Meeting, type Question } from "./meeting.ts";
import { Confirmed, useOrder } from "./orders.tsx";
import { RoundView } from "./round.tsx";

type Vote = readonly Question[];

/** A value that outlasts a reload. */
function useKept<T>(key: string, first: T): [T, (value: T) => void] {
  const [value, setValue] = useState(() => (JSON.parse(localStorage.getItem(key) ?? "null") as T | null) ?? first);
  useLayoutEffect(() => localStorage.setItem(key, JSON.stringify(value)), [value]);
  return [value, setValue];
}

const isSame = (a: Vote, b: Vote) => JSON.stringify(a.map(tidy)) === JSON.stringify(b.map(tidy));

interface NextProps {
  meeting: Meeting;
  draft: Vote;
  setDraft: (vote: Vote) => void;
  /** These are told of a vote that is to be kept for later, and of one that has been prepared or put. */
  onKeep: (vote: Vote) => void;
  onSent: (vote: Vote) => void;
}

function NextVote({ meeting, draft, setDraft, onKeep, onSent }: NextProps) {
  const { run, outcome } = useOrder();
  const given = { questions: draft.map(tidy) };
  // A meeting's motions usually share one quorum, so the form keeps the last one's.
  const asked = [...draft, ...putRounds(meeting).flatMap(({ contests }) => contests)];
  const clear = () => setDraft([{ ...BLANK, quorum: asked.find(({ rule }) => rule === "motion")?.quorum }]);
  function submit(event: SubmitEvent) {
    event.preventDefault();
    const { value } = event.submitter as HTMLButtonElement;
    if (value === "keep") {
      onKeep(draft);
      clear();
      return;
    }
    run(value === "put" ? "Opening the vote" : "Making its keys", async () => {
      await order(value === "put" ? "put" : "prepare", given);
      onSent(draft);
      clear();
    });
  }
  return (
    <form class="card" aria-label="The next vote" onSubmit={submit}>
      <h2>The next vote</h2>
      {/* Enter in a field presses a form's first button, and must not put a vote that is half written. */}
      <button disabled hidden />
      {draft.map((question, i) => (
        <fieldset key={i} class="stack question">
          {draft.length > 1 && <legend>Question {i + 1}</legend>}
          <QuestionFields
            question={question}
            classes={meeting.classes}
            onChange={(changed) => setDraft(draft.map((each, j) => (i === j ? changed : each)))}
          />
        </fieldset>
      ))}
      <div class="actions">
        <button class="button primary" value="put">
          Put to the vote
        </button>
        <button class="button" value="prepare">
          Prepare
        </button>
        <button class="button" value="keep">
          Keep for later
        </button>
      </div>
      {outcome}
      <div class="links">
        <button type="button" class="link" onClick={() => setDraft([...draft, BLANK])}>
          Add a question to this vote
        </button>
        {draft.length > 1 && (
          <button type="button" class="link" onClick={() => setDraft(draft.slice(0, -1))}>
            Remove question {draft.length}
          </button>
        )}
      </div>
    </form>
  );
}

function Conduct({ meeting, ahead }: { meeting: Meeting; ahead: number }) {
  const [draft, setDraft] = useKept<Vote>(`chair draft ${meeting.fingerprint}`, [BLANK]);
  const [agenda, setAgenda] = useKept<readonly Vote[]>(`chair agenda ${meeting.fingerprint}`, []);
  const writing = useRef<HTMLDivElement>(null);
  const put = putRounds(meeting);
  const unput = (meeting.rounds ?? []).filter((round) => !round.put && !hasEnded(round));
  const rounds = [...put.slice(0, 1), ...unput, ...put.slice(1)];
  const without = (vote: Vote) => agenda.filter((other) => !isSame(vote, other));
  function write(vote: Vote) {
    setDraft(vote.map(tidy));
    writing.current?.querySelector("input")?.focus();
  }
  return (
    <div class="columns">
      <div class="stack">
        {rounds.length === 0 && !meeting.adjourned && (
          <Notice tone="info" title="No vote has been put yet">
            Those present are counted in each vote. To learn whether you have a quorum, and to let members practise,
            begin with a trial motion.
          </Notice>
        )}
        {rounds.map((round) => (
          <RoundView
            key={round.number}
            round={round}
            before={put[put.indexOf(round) + 1]}
            ahead={ahead}
            write={meeting.adjourned ? undefined : write}
          />
        ))}
      </div>
      {meeting.adjourned ? (
        <Notice tone="good" title="The meeting is adjourned">
          <a href="minutes">Read the minutes</a>
        </Notice>
      ) : (
        <div class="stack" ref={writing}>
          <Groups groups={meeting.groups} />
          <NextVote
            meeting={meeting}
            draft={draft}
            setDraft={setDraft}
            onKeep={(vote) => setAgenda([...without(vote), vote])}
            onSent={(vote) => setAgenda(without(vote))}
          />
          {agenda.length > 0 && (
            <section class="card" aria-label="Kept for later">
              <h2>Kept for later, in this browser</h2>
              <ol class="plain">
                {agenda.map((vote, i) => (
                  <li key={i} class="spread">
                    <button class="link" dir="auto" onClick={() => write(vote)}>
                      {vote.map(({ title }) => title).join("; ")}
                    </button>
                    <button class="link" onClick={() => setAgenda(without(vote))}>
                      Remove <span class="unseen">{vote[0]?.title}</span>
                    </button>
                  </li>
                ))}
              </ol>
            </section>
          )}
          <p>
            <Confirmed label="Adjourn" look="button" question="End the meeting?" act={() => order("adjourn", {})}>
              <p>No further vote can be put, and the groups publish the record.</p>
              {rounds.some((round) => round.put && !hasEnded(round)) && (
                <Notice tone="warn" title="A vote is still under way, and must end first." />
              )}
            </Confirmed>
          </p>
        </div>
      )}
    </div>
  );
}

function Page() {
  const { meeting, ahead, failure } = useMeeting();
  return (
    <>
      <header class="masthead">
        <div class="wrap">
          <h1 class="brand">
            <Icon name="ballot" /> <bdi>{meeting?.title ?? "The chair’s page"}</bdi>
          </h1>
          <nav class="links">
            <a class="link" href="screen" target="_blank">
              The hall’s screen
            </a>
            <a class="link" href="minutes" target="_blank">
              Minutes
            </a>
          </nav>
        </div>
      </header>
      <main class="wrap stack">
        {failure && (
          <Notice tone="bad" title="This page may be out of date">
            {failure} An open vote stays open meanwhile.
          </Notice>
        )}
        {meeting && <Conduct meeting={meeting} ahead={ahead} />}
      </main>
    </>
  );
}

render(<Page />, document.body.appendChild(document.createElement("div")));
