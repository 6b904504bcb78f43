import { Failure } from "../protocol/failure.ts";

/** A failed check of checker.md, with the party at fault. */
export class Fault extends Failure {
  constructor(
    check: string,
    readonly party: string,
    message: string,
  ) {
    super(check, message);
  }
}

/** A folder lacks a file, which shows nothing to be wrong. */
export class Absence extends Fault {}

/** Runs checks of another chapter as part of `check`. If one fails, so does `check`, and its message cites the other. */
export function within<T>(check: string, run: () => T, party?: string): T {
  try {
    return run();
  } catch (error) {
    if (!(error instanceof Failure)) throw error;
    const message = `${error.check}: ${error.message}`;
    throw party === undefined ? new Failure(check, message) : new Fault(check, party, message);
  }
}
