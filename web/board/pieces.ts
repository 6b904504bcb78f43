/** Reads a result one contest at a time, since the largest are more than a browser can hold as one text. */
import { sha256 } from "@noble/hashes/sha2.js";
import { parseJson } from "../client/nodes.ts";
import { join, utf8 } from "../protocol/bytes.ts";
import { at, sum } from "../protocol/lists.ts";
import { treeRoot } from "../protocol/merkle.ts";
import {
  DIGEST_LABEL,
  digestOfRoot,
  FORM_IN_PARTS,
  partHash,
  type ContestResult,
  type Result,
} from "../protocol/result.ts";

const [QUOTE, BACKSLASH, OPEN, CLOSE] = utf8('"\\{}');

/** Cuts out each object that lies directly within the outer one, or in its lists. The frame has a 0 in its place. */
function cut(parts: readonly Uint8Array[]): { frame: Uint8Array[]; pieces: Uint8Array[][] } {
  const frame: Uint8Array[] = [];
  const pieces: Uint8Array[][] = [];
  let into = frame;
  let depth = 0;
  let quoted = false;
  let escaped = false;
  for (const part of parts) {
    let from = 0;
    for (let i = 0; i < part.length; i++) {
      const byte = part[i];
      if (escaped) escaped = false;
      else if (byte === QUOTE) quoted = !quoted;
      else if (quoted) escaped = byte === BACKSLASH;
      else if (byte === OPEN && ++depth === 2) {
        frame.push(part.subarray(from, i), utf8("0"));
        into = [];
        pieces.push(into);
        from = i;
      } else if (byte === CLOSE && --depth === 1) {
        into.push(part.subarray(from, i + 1));
        into = frame;
        from = i + 1;
      }
    }
    into.push(part.subarray(from));
  }
  return { frame, pieces };
}

/** Keeps only the winners' totals, which give their order of election. */
function abridge(contest: ContestResult): ContestResult {
  const stages = contest.stages.map((stage) => ({
    ...stage,
    votes: Object.fromEntries(contest.winners.map((winner) => [winner, stage.votes[winner] ?? ""])),
  }));
  return { ...contest, stages };
}

export interface Pieces {
  /** A contest for which there was no room is abridged here. */
  readonly result: Result;
  /** Reads the whole of each abridged contest, by its index. */
  readonly unabridged: ReadonlyMap<number, () => ContestResult>;
  readonly digest: Uint8Array;
}

/** Reads a result of version 2 or later. It keeps contests whole for as long as their text fits in `room` bytes. */
export function readPieces(parts: readonly Uint8Array[], room: number): Pieces {
  const { frame, pieces } = cut(parts);
  const outer = parseJson(join(frame)) as Record<string, unknown>;
  const inParts = Number(outer["version"]) >= FORM_IN_PARTS;
  const leaves: Uint8Array[] = [];
  const hash = sha256.create().update(utf8(DIGEST_LABEL));
  const write = (text: string) => hash.update(utf8(text));
  const parse = (piece: number) => parseJson(join(at(pieces, piece)));
  const unabridged = new Map<number, () => ContestResult>();

  let taken = 0;
  function readItem(field: string, index: number): unknown {
    const piece = taken++;
    const item = parse(piece);
    if (!inParts) write(`${index > 0 ? "," : ""}${JSON.stringify(item)}`);
    if (field !== "contests") return item;
    if (inParts) leaves.push(partHash(item));
    const size = sum(at(pieces, piece).map(({ length }) => length));
    if (size <= room) {
      room -= size;
      return item;
    }
    unabridged.set(index, () => parse(piece) as ContestResult);
    return abridge(item as ContestResult);
  }

  const fields = Object.entries(outer).map(([field, value], i) => {
    write(`${i > 0 ? "," : "{"}${JSON.stringify(field)}:${Array.isArray(value) ? "[" : JSON.stringify(value)}`);
    if (!Array.isArray(value)) return [field, value];
    const items = value.map((_, index) => readItem(field, index));
    write("]");
    return [field, items];
  });
  write("}");
  const result = Object.fromEntries(fields) as Result;
  const digest = inParts ? digestOfRoot(treeRoot([partHash({ ...result, contests: [] }), ...leaves])) : hash.digest();
  return { result, unabridged, digest };
}
