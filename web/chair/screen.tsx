/** The hall's screen. It has no controls, and shows no result that the desk has not verified from the record. */
import { render, type ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { at } from "../protocol/lists.ts";
import { Bar, Icon } from "../ui/parts.tsx";
import { useListeners } from "../ui/watch.ts";
import { describe, figure, listed, putRounds, useMeeting, type Contest, type Meeting, type Round } from "./meeting.ts";
import { Badge, Chart, Countdown } from "./parts.tsx";

const TURN_MS = 8000;
const MOST_TOTALS = 8;
const SCALES = [1, 0.9, 0.8, 0.7, 0.6, 0.5, 0.42];

/** Makes its text smaller until it fits, and says so if it still does not. */
function Fitted({ rest, children }: { rest: string; children: ComponentChildren }) {
  const box = useRef<HTMLDivElement>(null);
  const [cut, setCut] = useState(false);
  function fit() {
    const element = box.current;
    const fits = (scale: number) => {
      element?.style.setProperty("--scale", String(scale));
      return !element || element.scrollHeight <= element.clientHeight;
    };
    setCut(!SCALES.some(fits));
  }
  useLayoutEffect(fit);
  useListeners((signal) => addEventListener("resize", fit, { signal }), []);
  return (
    <div class="fitted" ref={box}>
      <div>{children}</div>
      {cut && <p class="rest">{rest}</p>}
    </div>
  );
}

/** Shows each of some pages in turn. The arrow keys turn them sooner. */
function usePage(pages: number): number {
  const [page, setPage] = useState(0);
  useListeners(
    (signal) => {
      const turn = (by: number) => setPage((page + pages + by) % pages);
      const timer = setTimeout(() => turn(1), TURN_MS);
      signal.addEventListener("abort", () => clearTimeout(timer));
      addEventListener("keydown", ({ key }) => turn({ ArrowLeft: -1, ArrowRight: 1 }[key] ?? 0), { signal });
    },
    [page],
  );
  return page;
}

function Wording({ contest }: { contest: Contest }) {
  return (
    <Fitted rest="The whole wording is on your phone.">
      <h2 dir="auto">{contest.title}</h2>
      {contest.text && (
        <p class="wording prose" dir="auto">
          {contest.text}
        </p>
      )}
      {contest.candidates && (
        <ul class="plain names">
          {contest.candidates.map((name) => (
            <li key={name} dir="auto">
              {name}
            </li>
          ))}
        </ul>
      )}
      <p class="small">{describe(contest)}.</p>
    </Fitted>
  );
}

function Poll({ round, ahead }: { round: Round; ahead: number }) {
  return (
    <aside>
      {round.stage === "open" && round.closes_at && (
        <p class="countdown">
          Closing in <Countdown until={round.closes_at} ahead={ahead} />
        </p>
      )}
      {round.stage === "open" && !round.can_vote && <p class="held">Members cannot vote at this moment.</p>}
      {round.stage === "counting" && <p class="busy">Shuffling and checking</p>}
      <dl class="figures">
        <dt>Ballots</dt>
        <dd>{figure(round.ballots)}</dd>
      </dl>
      <Bar share={Math.min(1, round.ballots / Math.max(1, round.claims))} />
      <p class="small">of {figure(round.claims)} members present</p>
    </aside>
  );
}

function Vote({ round, ahead }: { round: Round; ahead: number }) {
  const page = usePage(round.contests.length);
  const contest = at(round.contests, page);
  const { outcome } = contest;
  return (
    <main>
      <p class="which">
        <span>
          Vote {round.number}
          {round.contests.length > 1 && `, question ${page + 1} of ${round.contests.length}`}
        </span>
        <span role="status">
          <Badge round={round} />
        </span>
      </p>
      {outcome ? (
        <Fitted rest="The minutes give the whole result.">
          <h2 dir="auto">{contest.title}</h2>
          <p class="outcome" dir="auto">
            {outcome.summary}
          </p>
          <Chart outcome={outcome} most={MOST_TOTALS} />
          <p class="small">
            {figure(round.ballots)} of the {figure(round.claims)} members present voted. Every ballot, shuffle and
            decryption has been checked.
          </p>
        </Fitted>
      ) : round.reason ? (
        <Fitted rest="The minutes give the whole reason.">
          <h2 dir="auto">{contest.title}</h2>
          <p class="outcome none">This vote has no result.</p>
          <p dir="auto">{round.reason}</p>
        </Fitted>
      ) : (
        <div class="beside">
          <Wording contest={contest} />
          <Poll round={round} ahead={ahead} />
        </div>
      )}
    </main>
  );
}

function Interval({ meeting }: { meeting?: Meeting }) {
  const [heading, text] = meeting?.adjourned
    ? ["The meeting is adjourned", "Anyone can check every vote from the public record."]
    : ["Welcome", "Open the link in your letter, and keep that page open. Each vote will appear on it."];
  return (
    <main class="interval">
      <Icon name="ballot" />
      <h2>{heading}</h2>
      <p>{text}</p>
    </main>
  );
}

/** Keeps a result in view when the next vote has taken its place. */
function summarise(round: Round): string {
  const results = round.contests.flatMap(({ outcome }) => outcome?.summary ?? []);
  return `Vote ${round.number}: ${results.join(" ") || (round.reason ? "no result." : "being counted.")}`;
}

function Screen() {
  const { meeting, ahead, failure } = useMeeting();
  const [round, before] = !meeting || meeting.adjourned ? [] : putRounds(meeting);
  const remarks = [
    meeting?.insecure && "INSECURE: this is only a test.",
    round?.omitted && `Held without ${listed(round.omitted)}.`,
    before && summarise(before),
  ];
  return (
    <>
      <header>
        <h1 dir="auto">{meeting?.title}</h1>
        {meeting && <code>{meeting.fingerprint}</code>}
      </header>
      {round ? <Vote key={round.number} round={round} ahead={ahead} /> : <Interval meeting={meeting} />}
      <footer class={failure && "stale"} aria-live="polite">
        {failure ? `This screen may be out of date. ${failure}` : remarks.filter(Boolean).join(" ")}
      </footer>
    </>
  );
}

render(<Screen />, document.body.appendChild(document.createElement("div")));
