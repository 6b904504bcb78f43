/** The editor's calls to its server. internal/setup/officerpage has the other side of each. */
import type { Manifest } from "../protocol/manifest.ts";

/** A table of the election file, as it was written. */
export type Values = Readonly<Record<string, unknown>>;

export type Value = string | number | boolean | readonly string[];

/** A path is like `contest/0/seats`. To set no value removes the setting. */
export type Edit =
  | { readonly do: "set"; readonly path: string; readonly value?: Value }
  | { readonly do: "add" | "remove" | "raise"; readonly path: string };

export interface Content {
  readonly text: string;
  readonly version: string;
}

export interface Problem {
  readonly text: string;
  readonly line?: number;
  readonly path?: string;
}

export interface Draft {
  readonly text: string;
  readonly values?: Values;
  readonly problems?: readonly Problem[];
  /** It names no parties yet. */
  readonly manifest?: Manifest;
  readonly preview?: string;
}

export interface Turnout {
  readonly class: string;
  readonly members: number;
  readonly claims: number;
  readonly ballots: number;
}

export interface Progress {
  readonly fingerprint?: string;
  readonly waiting?: string;
  readonly warnings?: readonly string[];
  readonly checklist?: readonly (readonly string[])[];
  readonly notes?: string;
  readonly turnout?: readonly Turnout[];
}

/** What each call takes and gives. A file's bytes travel in base64. */
export interface Calls {
  open: [null, Content];
  edit: [{ text: string; edits?: readonly Edit[] }, Draft];
  save: [Content, Content];
  picture: [string, string];
  sheet: [string, string];
  members: [string, string];
  image: [string, string];
  phrases: [string, Readonly<Record<string, string>>];
  progress: [null, Progress];
}

export type Ask<All extends Record<keyof All, [unknown, unknown]> = Calls> = <Name extends keyof All & string>(
  name: Name,
  given: All[Name][0],
) => Promise<All[Name][1]>;

/** The error of a call that the server has answered. */
export class Refusal extends Error {
  constructor(
    message: string,
    readonly status: number,
  ) {
    super(message);
  }
}

/** Returns the way to make calls below a path. `silence` is what to say if no answer comes. */
export function asker<All extends Record<keyof All, [unknown, unknown]>>(
  path: string,
  silence: string,
  headers?: HeadersInit,
): Ask<All> {
  return async (name, given) => {
    const request = fetch(path + name, { method: "POST", headers, body: JSON.stringify(given) });
    const response = await request.catch((cause: unknown) => {
      throw new Error(silence, { cause });
    });
    if (!response.ok) throw new Refusal((await response.text()).trim(), response.status);
    return (await response.json()) as unknown;
  };
}

export const capital = (text: string) => text.charAt(0).toUpperCase() + text.slice(1);

export const explain = (error: unknown) => capital(error instanceof Error ? error.message : String(error));
