/** Every page's text together, for the tests. */
import * as board from "./board/texts.ts";
import * as meeting from "./meeting/texts.ts";

export const en = { ...board.en, ...meeting.en };
export const es = { ...board.es, ...meeting.es };
export const fr = { ...board.fr, ...meeting.fr };
export const de = { ...board.de, ...meeting.de };
export const pt = { ...board.pt, ...meeting.pt };
export const ar = { ...board.ar, ...meeting.ar };
