/** The checks that tie a meeting's rounds to its log (V13 and V14). Each round's own record is checked as any election's. */
import { equalBytes, hex } from "../protocol/bytes.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Tree } from "../protocol/merkle.ts";
import { squeeze } from "../protocol/receipt.ts";
import { Fault } from "./fault.ts";
import type { Log } from "./log.ts";
import type { Noticed } from "./rounds.ts";

/** Tells whether a receipt, a checkpoint or a proof of a fork is about an election. */
export const isAbout = ({ id }: Election, text: string) => squeeze(text).includes(hex(id));

/** Makes check V13 on the manifest in a round's folder. */
export function checkFollows({ election }: Noticed, found: Election): void {
  if (!equalBytes(found.id, election.id))
    throw new Fault("V13", "publisher", "the manifest is not the one that follows from the notice");
}

/** Makes check V14 on a round's checkpoint. A copy may be behind, but two logs of one size are the replicas' doing. */
export function checkFiled({ filed }: Noticed, { size, root }: Tree): void {
  if (size === filed?.size && equalBytes(root, filed.root)) return;
  const party = filed && size < filed.size ? "publisher" : "board";
  throw new Fault("V14", party, "the log is not the one under which the round was filed");
}

/** Makes the rest of V14, on a round's log. */
export function checkEnding({ filed }: Noticed, { voiding, result }: Log): void {
  if (filed?.isVoid ? voiding.reason === undefined : !result)
    throw new Fault("V14", "board", `the round was filed as ${filed?.isVoid ? "void" : "counted"}, and its log is not`);
}
