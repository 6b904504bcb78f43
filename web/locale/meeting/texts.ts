/** The meeting page's whole text: the voting page's, and its own. */
import { ar as votingAr } from "../ar.ts";
import { de as votingDe } from "../de.ts";
import { en as votingEn } from "../en.ts";
import { es as votingEs } from "../es.ts";
import { fr as votingFr } from "../fr.ts";
import { pt as votingPt } from "../pt.ts";
import { ar as meetingAr } from "./ar.ts";
import { de as meetingDe } from "./de.ts";
import { en as meetingEn } from "./en.ts";
import { es as meetingEs } from "./es.ts";
import { fr as meetingFr } from "./fr.ts";
import { pt as meetingPt } from "./pt.ts";

export const en = { ...votingEn, ...meetingEn };
export const es = { ...votingEs, ...meetingEs };
export const ar = { ...votingAr, ...meetingAr };
export const fr = { ...votingFr, ...meetingFr };
export const de = { ...votingDe, ...meetingDe };
export const pt = { ...votingPt, ...meetingPt };
