/** A failed check, under the number that docs/specification gives it. */
export class Failure extends Error {
  constructor(
    readonly check: string,
    message: string,
  ) {
    super(message);
    this.name = "Failure";
  }
}

/** Fails `check` unless the condition holds. */
export function demand(condition: unknown, check: string, message: string): asserts condition {
  if (!condition) throw new Failure(check, message);
}

/** Returns a value that `check` requires to exist. */
export function required<T>(value: T | undefined, check: string, message: string): T {
  demand(value !== undefined, check, message);
  return value;
}

/** Runs checks of another chapter as part of `check`. If one fails, so does `check`, and its message cites the other. */
export function citing<T>(check: string, run: () => T, fail = (message: string) => new Failure(check, message)): T {
  try {
    return run();
  } catch (error) {
    throw error instanceof Failure ? fail(`${error.check}: ${error.message}`) : error;
  }
}
