/** Takes a press of Cast from the wallet to its receipt, or back to the member if the ballot has changed (voter.md, "Casting"). */
import { Outdated, type TermsSource } from "../client/claiming.ts";
import { NoAnswer, persist, Refusal } from "../client/nodes.ts";
import type { Poll } from "../client/poll.ts";
import type { Press } from "../client/press.ts";
import { isFinal, type Saved, type Voter } from "../client/voter.ts";
import type { LivePoll } from "../ui/poll.ts";
import { undone, unseenChanges } from "./changes.ts";

/** Word of changes that is older than this, once the credential has come, is asked for again. A logged claim's ages too. */
const FRESH_MS = 30_000;

/** Tells whether it is too late for a member to cast. */
export const isOver = (voter: Voter, poll?: Poll) =>
  poll?.phase === "closed" || (poll?.phase === "closing" && !voter.claimed);

function demandSeen(voter: Voter, poll: Poll, press: Press): void {
  if (unseenChanges(voter, poll, press).length > 0 || undone(poll, press.names).length > 0) throw new Outdated();
}

/** Gives the terms for a claim. With a press, they are only those of a ballot that its member has seen. */
export function termsFor(voter: Voter, live: LivePoll, press?: Press): TermsSource {
  return {
    now() {
      const poll = live.known();
      if (press) demandSeen(voter, poll, press);
      return poll.terms;
    },
    renew: live.catchUp,
    ask: live.ask,
  };
}

/** What the page does at the steps of a cast. */
export interface Steps {
  /** It hears that other members came first. */
  readonly onQueued: () => void;
  /** Claims the credential, unless the browser has it. */
  readonly claim: (terms: TermsSource) => Promise<unknown>;
  /** It hears how long the wait before the ballot will be. */
  readonly onWait: (milliseconds: number) => void;
}

/**
 * The log takes a claim only if it names every change. That says nothing of changes that came after an earlier claim,
 * whose retry gets its signature all the same. A member who may have made one needs a majority's word.
 */
const needsMajority = (voter: Voter, press: Press) => voter.claimed || !press.unclaimed;

/** Waits until a ballot could be saved and it is the member's turn, or the poll is past that. `began` is when the page last asked how it stands. */
function awaitPoll(voter: Voter, live: LivePoll, sure: boolean, { onQueued }: Steps) {
  // A ballot never waits behind claims.
  const place = voter.claimed ? undefined : { since: performance.now(), onQueued };
  return persist(async (signal) => {
    // This may take long, so it comes before the question whose answer must be fresh.
    const ready = await live.awaitTurn(place, signal);
    const began = Date.now(); // An answer is as old as its question, since the device may sleep between the two.
    if (sure) await live.ask(signal, "majority");
    else if (!ready || !live.poll) await live.ask(signal);
    const poll = live.known();
    // A claim in an outage would leave the member with a secret to lose, and a ballot would leave them in doubt.
    if (!ready && poll.phase === "open") throw new NoAnswer("no ballot can be saved now");
    return { poll, began };
  }, voter.signal);
}

/** Releases a press, unless another tab has dealt with it. It returns the time from which to wait. */
async function decide(voter: Voter, live: LivePoll, press: Press, steps: Steps): Promise<number | "grace"> {
  const sure = needsMajority(voter, press);
  const { poll, began } = await awaitPoll(voter, live, sure, steps);
  // In the grace period a wait could miss the close, and the claim was made before it.
  const asked = poll.phase === "closing" ? "grace" : performance.now();
  // The claim may have been made in time, by a try whose answer was lost or on another device.
  if (isOver(voter, poll)) await voter.checkSlot(true, voter.signal);
  if (isOver(voter, poll)) throw new Refusal("too-late");
  demandSeen(voter, poll, press);
  if (!(await voter.stands(press))) return asked;
  await steps.claim(termsFor(voter, live, press));
  demandSeen(voter, live.known(), press);
  if (Date.now() - began < FRESH_MS) await voter.release(press);
  return asked;
}

/** Takes the browser's press of Cast, from whichever tab or visit, to its end. It returns nothing if the member must look again. */
export async function castPress(voter: Voter, live: LivePoll, steps: Steps): Promise<Saved | undefined> {
  let asked: number | "grace" = -Infinity;
  for (let press = await voter.unsent(); press; press = await voter.unsent()) {
    try {
      asked = await decide(voter, live, press, steps);
    } catch (error) {
      if (!(error instanceof Outdated || isFinal(error))) throw error;
      await voter.drop(press);
      if (isFinal(error) && !voter.unconfirmed && !voter.saved()) throw error; // Otherwise another tab has got further.
    }
  }
  // The ballot is saved whether or not its member can be told of a late change.
  const onChanges = (intake: string, count: number) =>
    void live.hearIntake(intake, count, voter.signal).catch(console.warn);
  const saved = await voter.cast(termsFor(voter, live), asked, steps.onWait, onChanges);
  // A club's restore makes a press unsent again.
  return saved ?? ((await voter.unsent()) && castPress(voter, live, steps));
}
