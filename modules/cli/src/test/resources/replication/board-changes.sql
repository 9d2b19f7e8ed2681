INSERT INTO cards (team_id, login, rank) VALUES ($1, 'm7', 0), (7, NULL, -$1); UPDATE teams SET color = '#00000$1' WHERE id = 7
UPDATE cards SET rank = 2400 - rank, points = points + 4 WHERE team_id = $1
UPDATE members SET seat = -seat; UPDATE members SET seat = 1 - seat
UPDATE members SET seat = -seat; UPDATE members SET seat = 20 + seat
UPDATE members SET login = login || '!' WHERE id = 3 + $1; UPDATE teams SET id = 10 + id WHERE id = 3 + $1
DELETE FROM members WHERE id = $1
DELETE FROM cards WHERE team_id = 13 + $1
UPDATE members SET code = -code WHERE id = 6 + $1; DELETE FROM teams WHERE id IN ($1, 13 + $1)
