import { citing, Failure } from "../protocol/failure.ts";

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

/** Like `citing`, with the party that is then at fault, if that is known. */
export function within<T>(check: string, run: () => T, party?: string): T {
  return party === undefined ? citing(check, run) : citing(check, run, (message) => new Fault(check, party, message));
}
