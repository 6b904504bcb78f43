/** A page's one live view of the poll: its phase, its deadline and what the officer has changed. */
import { useMemo, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { now } from "../client/clock.ts";
import { chance } from "../client/nodes.ts";
import { isReplaced, PollReader, type Poll, type Source } from "../client/poll.ts";
import { LAST_CALL_MS } from "../client/timings.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { useWatch } from "./watch.ts";

export const secondsUntil = (time: number) => time - now() / 1000;

/** Without an outage, a poll changes its phase within this many seconds of when the board is to do so. */
const PUNCTUAL = 30;

/** The seconds between a page's questions while no change is due. A member hears of a withdrawal at Cast in any case. */
const MEMBERS_CALM = 900;
const OBSERVERS_CALM = 60;

/**
 * Millions of pages may be open at once, so each asks often only when a change is due, and at moments of its own. A
 * change that is long overdue is held up by an outage, and the crowd must then ask ever less often. `since` is when the
 * page first saw the poll as it is.
 */
export function pause(manifest: Manifest, { phase, deadline }: Poll, since: number, longest = OBSERVERS_CALM) {
  if (phase === "closed") return undefined;
  const due = secondsUntil(phase === "closing" ? since : phase === "early" ? manifest.opens : deadline);
  const delay = { early: 0, open: LAST_CALL_MS / 1000, closing: manifest.grace_seconds }[phase];
  const overdue = Math.min(-due, -secondsUntil(since)) - delay - PUNCTUAL;
  const calm = Math.max(0, Math.min(due, manifest.closes_by_hand ? 15 : longest), Math.min(overdue, 60));
  return 1000 * (calm + 3 + 4 * chance());
}

export interface LivePoll {
  /** It is absent until a node has first answered. */
  readonly poll?: Poll;
  /** Whether the nodes now hold another election. */
  readonly replaced: boolean;
  /** Asks at once, and shows the answer on the page. See `PollReader.read`. */
  readonly ask: PollReader["read"];
  /** See `PollReader`. These three also show the answer. */
  readonly catchUp: PollReader["catchUp"];
  readonly follow: PollReader["follow"];
  readonly hearIntake: PollReader["hearIntake"];
  readonly awaitTurn: PollReader["awaitTurn"];
  /** Returns what has been proved so far, even if the page has not drawn it yet, and has the page draw it. */
  readonly known: PollReader["known"];
}

export function usePoll(board?: Board): LivePoll {
  const reader = useMemo(() => board && new PollReader(board), [board]);
  const [heard, setHeard] = useState<{ reader: PollReader; poll: Poll }>();
  function theReader(): PollReader {
    if (!reader) throw new RangeError("there is no board to ask");
    return reader;
  }
  function show(poll: Poll): Poll {
    setHeard({ reader: theReader(), poll });
    return poll;
  }
  const ask = async (signal: AbortSignal, source?: Source) => show(await theReader().read(signal, source));
  const firstSeen = useMemo(() => new WeakMap<Poll, number>(), []);
  const since = (poll: Poll) => firstSeen.get(poll) ?? (firstSeen.set(poll, now() / 1000), now() / 1000);
  const { error } = useWatch(
    async (signal) => board && ask(signal),
    (poll) =>
      board && poll && pause(board.election.manifest, poll, since(poll), board.fronted ? MEMBERS_CALM : OBSERVERS_CALM),
    [board],
  );
  return {
    poll: heard?.reader === reader ? heard?.poll : undefined,
    replaced: isReplaced(error),
    ask,
    catchUp: async (stale, issuer, signal) => show(await theReader().catchUp(stale, issuer, signal)),
    follow: (member, signal) =>
      theReader()
        .follow(member, signal)
        .then((poll) => poll && show(poll)),
    hearIntake: async (url, count, signal) => show(await theReader().hearIntake(url, count, signal)),
    awaitTurn: (place, signal) => theReader().awaitTurn(place, signal),
    known: () => show(theReader().known()),
  };
}
