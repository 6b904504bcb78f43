/** Fetches what a visit will need before it needs it. Nothing waits for this. */
import type { Poll } from "../client/poll.ts";
import type { Voter } from "../client/voter.ts";
import { at } from "../protocol/lists.ts";
import { fetchImages } from "../ui/images.tsx";
import { useListeners, useTask } from "../ui/watch.ts";

export function usePreload(voter: Voter, phase: Poll["phase"] | undefined): void {
  const { board } = voter;
  const { logo, contests } = board.election.manifest;
  const idle = phase === "early" || phase === "closed";
  useTask(
    async (signal) => {
      if (!idle) await board.keys(voter.class.index, signal);
    },
    console.warn,
    [idle],
  );
  useListeners(() => {
    if (!phase || phase === "closed") return;
    const candidates = voter.class.contests.flatMap((index) => at(contests, index).candidates ?? []);
    fetchImages(board, [logo, ...candidates.map(({ photo }) => photo)]);
  }, [phase, voter.class]);
}
