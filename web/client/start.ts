/** A front's answer to `GET /start`, which holds all that a visit needs before Cast (http.md, "Claim fronts"). */
import { bodyOf, parseJson, scoped } from "./nodes.ts";
import { send } from "./route.ts";

const LENGTH_SIZE = 4;
const MAX_START_SIZE = 5 * (LENGTH_SIZE + 256 * 1024);

/** Only the receipt proves anything. */
export interface SlotStatus {
  readonly on_roll: boolean;
  readonly struck: boolean;
  readonly versions: readonly number[];
  readonly few_ballots?: number;
  readonly claimed?: boolean;
  readonly receipt?: string;
}

/** No part has been checked. The page asks for one that is missing or wrong by its own path. */
export interface Start {
  readonly manifest?: Uint8Array;
  readonly network?: Uint8Array;
  readonly keys?: Uint8Array;
  readonly poll?: Uint8Array;
  /** The ballots in the emptiest box of each class that has a thin one. */
  readonly fewBallots?: Readonly<Record<number, number>> | null;
  readonly slot?: SlotStatus | null;
  /** How long the answer took. */
  readonly tookMs?: number;
}

/** Asks the front at a URL. A page that names the `election` has the site's files already, and is not sent them. */
export async function readStart(
  url: string,
  query: { slot?: number; election?: string; class?: number },
  signal: AbortSignal,
) {
  const given = Object.entries<unknown>(query).filter(([, value]) => value !== undefined);
  const search = given.map((field) => field.join("=")).join("&");
  const request = { url: `${url}/start${search && "?"}${search}`, limit: MAX_START_SIZE };
  const began = performance.now();
  const answer = await scoped(signal, (life) => send(request, life));
  let rest = bodyOf(answer);
  function nextPart(): Uint8Array | undefined {
    const end = LENGTH_SIZE + new DataView(rest.buffer, rest.byteOffset, rest.length).getUint32(0);
    if (end > rest.length) throw new RangeError("the answer is no start");
    const part = rest.slice(LENGTH_SIZE, end);
    rest = rest.subarray(end);
    return part.length > 0 ? part : undefined;
  }
  const parts = { manifest: nextPart(), network: nextPart(), keys: nextPart(), poll: nextPart() };
  const few = nextPart();
  return {
    ...parts,
    fewBallots: few && (parseJson(few) as Start["fewBallots"]),
    slot: JSON.parse(answer.slot ?? "null") as Start["slot"],
    tookMs: performance.now() - began,
  } satisfies Start;
}
