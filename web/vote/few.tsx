/** Warns a member that so few have voted in one of their boxes that the result may show their vote (journal/counting/thin-boxes.md). */
import { MAX_LIST_SIZE } from "../client/board.ts";
import { parseJson, within } from "../client/nodes.ts";
import type { Voter } from "../client/voter.ts";
import { Disclosure } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";

/** The figure is no condition of voting, so a member waits no longer than this for it. */
const PATIENCE_MS = 5000;

interface Status {
  readonly joined: boolean;
  readonly thin_boxes?: readonly { readonly classes: readonly number[]; readonly ballots: number }[];
}

/**
 * The figure comes with the start, or with a later answer on the member's slot. If both lack it, it is read from a
 * replica's status, which is the same for all.
 */
export async function learnOfFewBallots({ board, slot, class: own }: Voter, signal: AbortSignal): Promise<void> {
  if (board.fewBallots.has(slot) || own.openVotes) return;
  const { fewBallots } = await board.start();
  if (fewBallots) return void board.fewBallots.set(slot, fewBallots[own.index] ?? Infinity);
  function read(body: Uint8Array): number {
    const { joined, thin_boxes = [] } = parseJson(body) as Status;
    if (!joined) throw new RangeError("the replica has not joined the others");
    return Math.min(...thin_boxes.filter(({ classes }) => classes.includes(own.index)).map(({ ballots }) => ballots));
  }
  const path = board.election.rules.constituencies ? "/status/whole" : "/status";
  board.fewBallots.set(
    slot,
    await within(PATIENCE_MS, signal, (signal) => board.get(path, MAX_LIST_SIZE, read, signal)),
  );
}

/** A class with open votes has a stronger notice already. */
export function FewBallots({ voter }: { voter: Voter }) {
  const { t } = useText();
  const ballots = voter.board.fewBallots.get(voter.slot) ?? Infinity;
  if (!Number.isFinite(ballots) || voter.class.openVotes) return null;
  return (
    <Disclosure title="fewTitle">
      <p>{t("fewText", { n: ballots })}</p>
      <p>{t("fewAdvice")}</p>
    </Disclosure>
  );
}
