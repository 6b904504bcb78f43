/** The desk's calls. internal/standing/desk has the other side of each. Times are in seconds since 1970. */
import { asker, type Calls, type Turnout } from "../officer/api.ts";
import type { Powers } from "../officer/settings.ts";

export interface Office extends Powers {
  readonly id: string;
  readonly title: string;
  readonly column?: string;
  readonly values?: readonly string[];
  readonly calls_a_year: number;
  readonly least_notice_seconds: number;
  readonly confirm?: boolean;
  readonly meetings?: boolean;
}

export type Stage =
  "refused" | "called" | "setup" | "approved" | "voting" | "closing" | "mixing" | "final" | "declared";

export interface Line {
  readonly name: string;
  readonly office: string;
  readonly title: string;
  readonly draft?: string;
  readonly stage: Stage;
  readonly zone: string;
  readonly opens: number;
  /** It is 0 after a stop, and after the result. */
  readonly closes: number;
  readonly members: number;
  readonly ballots: number;
  readonly meeting?: boolean;
  readonly stuck?: boolean;
}

export interface Overview {
  readonly title: string;
  readonly fingerprint: string;
  readonly public: string;
  readonly name: string;
  readonly secretary: boolean;
  readonly offices: readonly Office[];
  readonly drafts: readonly { readonly id: string; readonly office: string; readonly title: string }[];
  readonly calls: readonly Line[];
}

export interface State extends Line {
  readonly fingerprint: string;
  readonly record: string;
  readonly board: string;
  readonly members_page?: string;
  readonly own: boolean;
  readonly closes_by_hand: boolean;
  readonly held_open: boolean;
  readonly candidates: boolean;
  readonly waiting: string;
  readonly warnings?: readonly string[];
  readonly mailings?: readonly { readonly registrar: string; readonly sent: number; readonly unsent: number }[];
  readonly turnout?: readonly Turnout[];
  readonly awaited?: readonly { readonly name: string; readonly contest: string; readonly candidate: number }[];
  readonly history?: readonly { readonly time: number; readonly who: string; readonly what: string }[];
  readonly refusal?: string;
  readonly result?: {
    readonly headlines: readonly { readonly contest: string; readonly outcome: string }[];
    readonly more: number;
  };
}

export interface Person {
  readonly name: string;
  readonly secretary?: boolean;
  readonly offices?: readonly string[];
}

export type Order =
  | { readonly do: "extend"; readonly closes: string }
  | { readonly do: "withdraw"; readonly contest: string; readonly candidate: number }
  | { readonly do: "stop" | "end" };

/** It has a question until the order repeats the effect as `agreed`. */
export interface Reply {
  readonly question?: string;
  readonly effect: string;
}

/** A contest, with its candidates who still stand by their numbers. */
export interface Standing {
  readonly id: string;
  readonly title: string;
  readonly candidates: Readonly<Record<string, string>>;
}

const SILENCE = "The desk does not answer. Keep this page open, and try again in a moment.";

export const askDesk = asker<{
  "sign-in": [string, unknown];
  "sign-out": [null, unknown];
  overview: [null, Overview];
  drafts: [{ office: string; zone: string; from?: string; meeting?: boolean }, string];
  people: [null, readonly Person[]];
  "people/add": [Person, string];
  "people/remove": [string, unknown];
}>("", SILENCE);

export const askEditor = (id: string) => asker<Calls>(`drafts/${id}/`, SILENCE);

export const askDraft = (id: string) =>
  asker<{ call: [string, string]; delete: [null, unknown] }>(`drafts/${id}/`, SILENCE);

export const askCall = (name: string) =>
  asker<{
    state: [null, State];
    candidates: [null, readonly Standing[] | null];
    change: [Order & { agreed?: string }, Reply];
  }>(`calls/${name}/`, SILENCE);
