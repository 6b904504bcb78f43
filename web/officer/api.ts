/** The calls to `hustings officer page`. internal/setup/officerpage has the other side of each. */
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

/** What each call takes and gives. A picture's bytes travel in base64. */
interface Calls {
  open: [null, Content];
  edit: [{ text: string; edits?: readonly Edit[] }, Draft];
  save: [Content, Content];
  picture: [string, string];
  image: [string, string];
  progress: [null, Progress];
}

export async function ask<Name extends keyof Calls>(name: Name, given: Calls[Name][0]): Promise<Calls[Name][1]> {
  const headers = { Authorization: `Bearer ${location.hash.slice(1)}` };
  const request = fetch(`/${name}`, { method: "POST", headers, body: JSON.stringify(given) });
  const response = await request.catch((cause: unknown) => {
    throw new Error("The command has stopped. Copy any unsaved work from “The file”, and start it again.", { cause });
  });
  if (!response.ok) throw new Error(await response.text());
  return (await response.json()) as Calls[Name][1];
}

export const capital = (text: string) => text.charAt(0).toUpperCase() + text.slice(1);

export const explain = (error: unknown) => capital(error instanceof Error ? error.message : String(error));
