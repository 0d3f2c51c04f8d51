# A takeover interrupted the page's sound

Found by an independent test (`takeover_interrupts_page_sound`). 3 of 7 takeovers cost about 0.3 s.

**Cause.** Segments around a change of publisher are held until 0.4 s before their deadline. The page presents 0.16 s early and needs audio
0.1 s ahead, and ffmpeg's muxer puts a segment's last 0.36 s of audio into the next.

**Fix.** A player with its own clock gets such segments a fifth of the live delay early, 0.8 s at most. Waiting in the page would have
replaced the silence by a stall.

**Cost.** In a browser, another publisher has up to 0.4 s less to supply a better copy of a complete segment. Live delays of up to 2 s are
unchanged, and can still lose that sound.

**Test.** `ShortDelayTest.PlayerWithAClockGetsTheSegmentsOfATakeoverInTimeForTheirAudio`.
