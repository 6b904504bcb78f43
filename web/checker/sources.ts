/** Asks the places that have a copy of the record, so that one bad or absent copy does not stop the check. */
import type { Election } from "../protocol/manifest.ts";
import { Fault } from "./fault.ts";

/** Where a copy of the record is. */
export interface Source {
  readonly name: string;
  /**
   * Returns a file of at most MAX_FILE_SIZE bytes. It rejects with Unavailable if the copy may still be good, and with
   * any other reason if it lacks the file. `election` is the identity in hexadecimal, once that is known.
   */
  read(path: string, election?: string): Promise<Uint8Array>;
  /** Returns every file's path. A source that can do so is checked for damage in every file, needed or not. */
  list?(): Promise<string[]>;
  /** Returns the other sources that this one knows of. */
  peers?(election: Election): Promise<Source[]>;
}

/** A source did not supply a file. That does not show that anything is wrong. */
export class Unavailable extends Error {
  /** `pause` is the seconds to wait before asking again, if that may help. */
  constructor(
    message: string,
    readonly pause?: number,
  ) {
    super(message);
  }
}

/** The check could not be finished. */
export class Unfinished extends Error {}

const ROUNDS = 5;
/** An answer that comes within this time leaves its source where it is. */
const PROMPT_MS = 1000;

/** How long each source's last answer took. It is Infinity after a failure. */
const lastTook = new WeakMap<Source, number>();

/** Notes a source's answer. If that was not prompt, the source goes behind all that were quicker or are untried. */
function rank(sources: Source[], source: Source, took: number): void {
  lastTook.set(source, took);
  if (took <= PROMPT_MS) return;
  sources.splice(sources.indexOf(source), 1);
  sources.splice(sources.findLastIndex((other) => (lastTook.get(other) ?? 0) <= took) + 1, 0, source);
}

function sleep(seconds: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, 1000 * seconds));
}

/**
 * Asks each source in turn until `ask` returns. If every one gave a wrong answer, it throws the first Fault, and if any
 * gave none, Unfinished. A source that fails goes to the end of `sources`. A slow one goes behind the
 * quicker ones, unless the caller is `patient`.
 */
export async function fromAny<T>(sources: Source[], ask: (source: Source) => Promise<T>, patient = false): Promise<T> {
  const errors = new Map<Source, Fault | Unavailable>();
  for (let round = 1, asking = [...sources]; ; round++) {
    const pauses = new Map<Source, number>();
    for (const source of asking) {
      try {
        const began = performance.now();
        const answer = await ask(source);
        if (!patient) rank(sources, source, performance.now() - began);
        return answer;
      } catch (error) {
        if (!(error instanceof Fault || error instanceof Unavailable)) throw error;
        errors.set(source, error);
        if (error instanceof Unavailable && error.pause !== undefined) pauses.set(source, error.pause);
        rank(sources, source, Infinity);
      }
    }
    asking = [...pauses.keys()];
    if (asking.length === 0 || round === ROUNDS) break;
    await sleep(Math.max(0.1 * 2 ** round, Math.min(...pauses.values())));
  }
  const [first] = errors.values();
  if (first && [...errors.values()].every((error) => error instanceof Fault)) throw first;
  throw new Unfinished(Array.from(errors, ([{ name }, { message }]) => `${name}: ${message}`).join("; "));
}
