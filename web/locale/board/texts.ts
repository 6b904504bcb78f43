/** The board page's whole text: the voting page's, and its own. */
import { ar as votingAr } from "../ar.ts";
import { de as votingDe } from "../de.ts";
import { en as votingEn } from "../en.ts";
import { es as votingEs } from "../es.ts";
import { fr as votingFr } from "../fr.ts";
import { pt as votingPt } from "../pt.ts";
import { ar as boardAr } from "./ar.ts";
import { de as boardDe } from "./de.ts";
import { en as boardEn } from "./en.ts";
import { es as boardEs } from "./es.ts";
import { fr as boardFr } from "./fr.ts";
import { pt as boardPt } from "./pt.ts";

export const en = { ...votingEn, ...boardEn };
export const es = { ...votingEs, ...boardEs };
export const ar = { ...votingAr, ...boardAr };
export const fr = { ...votingFr, ...boardFr };
export const de = { ...votingDe, ...boardDe };
export const pt = { ...votingPt, ...boardPt };
