package wording

// All but the English are model-translated, and the Portuguese is Brazilian.
var meetingTimes = map[string]string{
	"en": "The meeting begins on {opens}. Keep the voting page open during it, and each vote will appear there. Your code serves for all of them.",
	"es": "La reunión empieza el {opens}. Mantenga abierta la página de votación, y cada votación aparecerá en ella. Su código sirve para todas.",
	"ar": "يبدأ الاجتماع في {opens}. أبقِ صفحة التصويت مفتوحة خلاله، وسيظهر فيها كل تصويت. رمزك صالح لها جميعًا.",
	"fr": "La réunion commence le {opens}. Gardez la page de vote ouverte : chaque vote y apparaîtra. Votre code vaut pour tous.",
	"de": "Die Versammlung beginnt am {opens}. Lassen Sie die Abstimmungsseite geöffnet, dann erscheint dort jede Abstimmung. Ihr Code gilt für alle.",
	"pt": "A reunião começa em {opens}. Mantenha a página de votação aberta, e cada votação aparecerá nela. Seu código vale para todas.",
}

// InMeeting is In for a meeting, whose built-in phrase for the times is another.
func InMeeting(language, main string, officer map[string]Phrases) Phrases {
	phrases := In(language, main, officer)
	if phrases["times"] == In(language, main, nil)["times"] {
		phrases["times"] = fixed(meetingTimes, language, main)
	}
	return phrases
}
